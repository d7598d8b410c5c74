"""Column names of the form ``name[unit]``."""

import re
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import Any

from ._errors import MixedUnitsError

_LABEL_PATTERN = re.compile(r"(.+)\[([^\[\]]+)\]", re.DOTALL)
# A longer index names rows and not fields, and would be slow to search.
_MAX_LABEL_COUNT = 1 << 16


def format_label(name: str, unit: str) -> str:
    return f"{name}[{unit}]" if unit else name


def split_label(label: Hashable) -> tuple[Hashable, str]:
    """Returns the name and the unit, which is empty if ``label`` has none."""
    match = _LABEL_PATTERN.fullmatch(label) if isinstance(label, str) else None
    return (match[1], match[2]) if match else (label, "")


def derive_label(label: Hashable) -> Hashable:
    """Returns ``t[from degF]`` for ``t[degF]``: the label of values that may have been converted."""
    name, unit = split_label(label)
    return f"{name}[from {unit.removeprefix('from ')}]" if unit else label


def map_unique_names(labels: Iterable[Hashable]) -> dict[Hashable, Hashable]:
    """Returns the label of each name that only one of ``labels`` has."""
    groups = defaultdict(set)
    for label in labels:
        groups[split_label(label)[0]].add(label)
    return {name: group.pop() for name, group in groups.items() if len(group) == 1}


def collect_units(labels: Iterable[Hashable]) -> dict[Hashable, str]:
    """Returns the unit of each label that has one, and of each name that denotes such a label."""
    keys = {label: label for label in labels}
    keys |= map_unique_names(keys)
    return {key: unit for key, label in keys.items() if (unit := split_label(label)[1])}


def require_one_unit(name: Hashable, units: set[str]) -> None:
    if len(units) > 1:
        unit_names = " and ".join(sorted(unit or "an unknown unit" for unit in units))
        raise MixedUnitsError(
            f"column {name!r} would mix {unit_names}: select a label such as "
            f"{format_label(str(name), max(units))!r}, or convert the values"
        )


def resolve_names(key: Any, labels: Any) -> Any:
    """Replaces each name in ``key``, a name or a list or dict of them, by its one of ``labels``.

    Raises:
        MixedUnitsError: If a name is not among ``labels``, and has several units there.
    """
    if isinstance(key, list) and all(isinstance(name, str) for name in key):
        return [resolve_names(name, labels) for name in key]
    if isinstance(key, dict):
        return {resolve_names(name, labels): value for name, value in key.items()}
    if isinstance(key, tuple) and key and labels.nlevels > 1:
        return resolve_names(key[0], labels), *key[1:]
    if not isinstance(key, str) or key in labels:
        return key
    units = list_units(key, labels)
    require_one_unit(key, units)
    return format_label(key, units.pop()) if units else key


def list_units(name: str, labels: Any) -> set[str]:
    """Returns the units that ``name`` has in the first level of the pandas index ``labels``."""
    if labels.dtype.kind != "O" or len(labels) > _MAX_LABEL_COUNT:
        return set()
    pairs = map(split_label, labels.get_level_values(0))
    return {unit for label_name, unit in pairs if label_name == name}
