# S37: A quoted value inside angle brackets keeps a withdrawn name

Status: fixed.

- **Found by** the model that tested the part `polling`.
- **How it shows.** After `withdraw alice`, the header still has `Source=<a,alice,version="1">`.
- **Cause.** Since S34's fix, `alice,version` is parsed as an attribute's name, and only values were searched.
- **Fix.** A name with a comma is searched too.
- **Test.** `test_quote_in_brackets_loses_name`, which fails on b726322.

## Remainder

- **How it showed.** The finder also saw the name stay in `##FILTER=<ID=X<10,Description= "alice lacks DP >= 10">`, whose ID
  included the Description. The model that fixed it found the name in an attribute's name, in an invalid Number, Type or length,
  in `##ALT=alice`, after the version of `##fileformat`, and in a `##SAMPLE` line with `<` in its ID.
- **Cause.** Only the values that the parser recognized were searched, so each misreading kept a name.
- **Fix.** The whole line is searched. `list_retained_parts` decides both what a redacted definition keeps and where a match does
  not count, and only the ID keeps arbitrary text. The parser skips spaces and nests brackets as htslib does, except that an ID
  never includes a quoted value or a Description. `-f` matches both lines of a FILTER that an earlier ingest has declared twice.
- **Tests.** `test_irregular_definitions_lose_name` and `tests/unit/catalog/header_redaction_property_test.cc`, both seen to
  fail without the fix. The latter ingests 30,000 seeded lines through htslib, and checks the name, the IDs and the indexes. It also
  passed once with 1,500,000 lines of another seed.
- **What failed.** Using the last of a FILTER's two lines: records can use either.
- **By design.** A name stays in an ID as htslib reads it, such as `ID=<a,alice>`, because records refer to it.
- **Cost.** A withdrawn sample with the name of an attribute, such as `Source`, hides the Description of the lines that have it.

**Regression tests.**

- `tests/cluster/test_header_redaction.py::test_irregular_definitions_lose_name`
- `tests/cluster/test_header_redaction.py::test_quote_in_brackets_loses_name`
