"""pandas objects that refuse to combine values in different units.

pandas drops ``attrs`` that differ between its inputs, and then joins their columns by name. It
creates each result with the class of its first input, and calls ``__finalize__`` with the inputs.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from functools import wraps
from typing import Any

import pandas as pd

from ._errors import MixedUnitsError

# The methods whose operands must have one unit.
_COMBINING_METHOD_NAMES = [
    *("add", "sub", "radd", "rsub", "lt", "le", "gt", "ge"),
    *("__add__", "__sub__", "__lt__", "__le__", "__gt__", "__ge__"),
    *("clip", "combine", "combine_first", "fillna", "mask", "update", "where"),
]
# The methods whose result has another unit, as in a conversion.
_SCALING_METHOD_NAMES = ["mul", "div", "truediv", "__mul__", "__rmul__", "__truediv__"]


class ReadingsSeries(pd.Series):  # type: ignore[type-arg,unused-ignore]
    """A column of a :class:`ReadingsFrame`."""

    _constructor = property(lambda _: ReadingsSeries)
    _constructor_expanddim = property(lambda _: ReadingsFrame)


class ReadingsFrame(pd.DataFrame):
    """A ``DataFrame`` that checks and keeps ``attrs["units"]`` when it is combined with others."""

    _constructor = property(lambda _: ReadingsFrame)
    _constructor_sliced = property(lambda _: ReadingsSeries)

    def _drop_labels_or_levels(self, *arguments: Any, **options: Any) -> Any:
        """Keeps the units of the key columns, which a merge drops from its right input."""
        result = super()._drop_labels_or_levels(*arguments, **options)  # type: ignore[misc]
        result.attrs = self.attrs
        return result


def _list_column_names(table: Any) -> list[Hashable]:
    return [table.name] if isinstance(table, pd.Series) else list(table.columns)


def _collect_units(operands: Iterable[object]) -> dict[Hashable, set[str]]:
    """Returns the units of each column name, except of masks. An unknown unit is `""`."""
    units = defaultdict(set)
    for operand in operands:
        if isinstance(operand, pd.Series | pd.DataFrame) and "units" in operand.attrs:
            dtypes = [operand.dtype] if isinstance(operand, pd.Series) else list(operand.dtypes)
            for name, dtype in zip(_list_column_names(operand), dtypes, strict=True):
                if not pd.api.types.is_bool_dtype(dtype):
                    units[name].add(operand.attrs["units"].get(name, ""))
    return units


def _collect_merged_units(left: pd.DataFrame, right: pd.DataFrame) -> dict[Hashable, set[str]]:
    """Returns the units of the columns that get no suffix. `right` lacks the key columns."""
    units = _collect_units([left])
    for name, unit in right.attrs.get("units", {}).items():
        units.setdefault(name, set()).add(unit)
    suffixed_names = set(left.columns) & set(right.columns)
    return {name: units[name] for name in units if name not in suffixed_names}


def _require_one_unit(name: Hashable, units: set[str]) -> None:
    if len(units) > 1:
        unit_names = " and ".join(sorted(unit or "an unknown unit" for unit in units))
        raise MixedUnitsError(
            f"column {name!r} would mix {unit_names}: pass all stations to one readings() call, "
            'or convert the values and update attrs["units"]'
        )


def _merge_attributes(result: Any, inputs: list[Any], units: dict[Hashable, set[str]]) -> None:
    """Gives `result` the `units` and closed losses of `inputs`, unless a column has two units."""
    result_names = _list_column_names(result)
    for name, column_units in units.items():
        if isinstance(result, pd.Series) or result_names.count(name) == 1:
            _require_one_unit(name, column_units)
    if units:
        result.attrs["units"] = {
            name: unit for name, (unit, *others) in units.items() if unit and not others
        }
    losses = [loss for table in inputs for loss in table.attrs.get("closed_losses", [])]
    if losses:
        result.attrs["closed_losses"] = list({str(loss): loss for loss in losses}.values())


def _update_unit_names(result: pd.DataFrame, source: pd.DataFrame, method: str | None) -> None:
    """Makes the units of `result` follow a renaming or a selection of the columns of `source`."""
    units = result.attrs["units"]
    if method == "rename":
        names = zip(source.columns, result.columns, strict=True)
        result.attrs["units"] = {new: units[old] for old, new in names if old in units}
    elif len(result.columns) < len(source.columns) and set(result.columns) <= set(source.columns):
        result.attrs["units"] = {name: units[name] for name in result.columns if name in units}


def _wrap_finalizer(finalize: Callable[..., Any]) -> Callable[..., Any]:
    def finalize_with_units(self: Any, other: Any, method: Any = None, **options: Any) -> Any:
        result = finalize(self, other, method, **options)
        if method == "concat":
            _merge_attributes(result, list(other.objs), _collect_units(other.objs))
        elif method == "merge":
            units = _collect_merged_units(other.left, other.right)
            _merge_attributes(result, [other.left, other.right], units)
        elif result.ndim == 2 and isinstance(other, pd.DataFrame) and "units" in other.attrs:
            _update_unit_names(result, other, method)
        return result

    return finalize_with_units


def _wrap_combining_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    def check_units(*arguments: Any, **options: Any) -> Any:
        for name, units in _collect_units([*arguments, *options.values()]).items():
            _require_one_unit(name, units)
        return method(*arguments, **options)

    return check_units


def _wrap_scaling_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    def remove_units(*arguments: Any, **options: Any) -> Any:
        result = method(*arguments, **options)
        getattr(result, "attrs", {}).pop("units", None)
        return result

    return remove_units


def _install_unit_checks(table_class: Any) -> None:
    table_class.__finalize__ = _wrap_finalizer(table_class.__finalize__)
    for name in _COMBINING_METHOD_NAMES:
        setattr(table_class, name, _wrap_combining_method(getattr(table_class, name)))
    for name in _SCALING_METHOD_NAMES:
        setattr(table_class, name, _wrap_scaling_method(getattr(table_class, name)))


_install_unit_checks(ReadingsSeries)
_install_unit_checks(ReadingsFrame)
