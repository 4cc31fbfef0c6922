"""The iterator over the blocks of a running query."""

from collections.abc import Generator
from typing import Any, TypeVar

from fidelis.errors import FidelisError

Block = TypeVar("Block")


class BlockIterator(Generator[Block, None, None]):
    """Repeats the error that has ended `blocks`. A generator would appear complete instead."""

    def __init__(self, blocks: Generator[Block, None, None]) -> None:
        self._blocks = blocks
        # Not the exception, whose traceback would keep the query's frames alive.
        self._failure: tuple[type[FidelisError], str] | None = None

    def __next__(self) -> Block:
        if self._failure is not None:
            error_class, message = self._failure
            raise error_class(message)
        try:
            return next(self._blocks)
        except StopIteration:
            raise
        except FidelisError as error:
            self._failure = type(error), str(error)
            raise
        except BaseException as error:
            self._failure = FidelisError, f"the query has ended with {error!r}; run it again"
            raise

    def send(self, _: None) -> Block:
        return next(self)

    def throw(self, *arguments: Any) -> Block:
        return self._blocks.throw(*arguments)
