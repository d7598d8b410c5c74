"""Column names of the form ``name[unit]``."""

import re

_LABEL_PATTERN = re.compile(r"(.+)\[([^\[\]]+)\]", re.DOTALL)


def format_label(name: str, unit: str) -> str:
    return f"{name}[{unit}]" if unit else name


def remove_unit(label: str) -> str:
    match = _LABEL_PATTERN.fullmatch(label)
    return match[1] if match else label
