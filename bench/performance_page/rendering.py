"""Renders the Jinja templates with the figures of a directory of results."""

import functools
import json
import math
from pathlib import Path

import jinja2

from performance_page.measurement import find_maximum, find_measurement, format_number

RESULTS_DIRECTORY = Path(__file__).parents[1] / "results"
TEMPLATE_DIRECTORY = Path(__file__).with_name("templates")
# Templates with this prefix only define macros.
MACRO_PREFIX = "_"


def render_files(results_directory: Path) -> dict[str, str]:
    """Returns each file's content by its path under docs/.

    In a template, `find("FILE KEY KEY")` is a Measurement from the `figures` of FILE.json, and
    `errors` has the errors of each file that reports any.
    """
    results = {path.stem: json.loads(path.read_text()) for path in results_directory.glob("*.json")}
    environment = jinja2.Environment(
        loader=jinja2.FileSystemLoader(TEMPLATE_DIRECTORY),
        undefined=jinja2.StrictUndefined,
        extensions=["jinja2.ext.do"],
        trim_blocks=True,
        lstrip_blocks=True,
        keep_trailing_newline=True,
    )
    figures = {name: result["figures"] for name, result in results.items()}
    environment.globals |= {
        "find": functools.partial(find_measurement, figures),
        "errors": {name: result["errors"] for name, result in results.items() if result["errors"]},
    }
    environment.filters |= {
        "find_maximum": find_maximum,
        "format_number": format_number,
        "log10": math.log10,
    }
    return {
        name.removesuffix(".jinja"): environment.get_template(name).render()
        for name in environment.list_templates(["jinja"])
        if not name.startswith(MACRO_PREFIX)
    }
