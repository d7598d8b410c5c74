"""pandas objects in which a field's name selects the column ``name[unit]``.

The labels alone keep units apart, because pandas joins columns by name. Only two ``Series`` are
combined whatever their names are, so that needs a check. pandas creates each result with the class
of its first input, and calls ``__finalize__`` with the inputs.
"""

import inspect
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from functools import cache, partial, wraps
from typing import Any

import pandas as pd

from ._labels import (
    collect_units,
    derive_label,
    list_units,
    map_unique_names,
    require_one_unit,
    resolve_names,
    split_label,
)

Method = Callable[..., Any]

# The methods of a `Series` whose operands must have one unit.
_COMBINING_METHOD_NAMES = [
    *("add", "sub", "radd", "rsub", "lt", "le", "gt", "ge"),
    *("__add__", "__sub__", "__lt__", "__le__", "__gt__", "__ge__"),
    *("clip", "combine", "combine_first", "fillna", "mask", "update", "where"),
]
# The methods whose result may have another unit, as in a conversion.
_SCALING_METHOD_NAMES = [
    *("mul", "div", "truediv", "__mul__", "__rmul__", "__truediv__", "__imul__", "__itruediv__"),
    "map",
]
# The methods of a `DataFrame`, and their parameters that name columns.
_COLUMN_PARAMETERS = {
    **dict.fromkeys(["agg", "aggregate", "transform"], "func"),
    **dict.fromkeys(["drop_duplicates", "dropna", "duplicated", "value_counts"], "subset"),
    **dict.fromkeys(["nlargest", "nsmallest"], "columns"),
    **dict.fromkeys(["pivot", "pivot_table"], "index columns values"),
    **dict.fromkeys(["boxplot", "hist"], "column by"),
    **dict.fromkeys(["groupby", "sort_values"], "by"),
    "__delitem__": "key",
    "astype": "dtype",
    "drop": "labels columns",
    "filter": "items",
    "melt": "id_vars value_vars",
    "pop": "item",
    "reindex": "labels columns",
    "rename": "mapper columns",
    "replace": "to_replace",
    "round": "decimals",
    "set_index": "keys",
    "to_csv": "columns",
    "xs": "key",
}
# The methods whose result selects columns of its own.
_GROUPING_METHOD_NAMES = ["ewm", "expanding", "groupby", "resample", "rolling"]


def _resolve_location(table: Any, key: Any) -> Any:
    if table.ndim == 1:
        return resolve_names(key, table.index)
    if isinstance(key, tuple) and len(key) == 2:
        return key[0], resolve_names(key[1], table.columns)
    return key


@cache
def _create_indexer_class(base: Any) -> Any:
    class ReadingsIndexer(base):  # type: ignore[misc]
        def __getitem__(self, key: Any) -> Any:
            return super().__getitem__(_resolve_location(self.obj, key))

        def __setitem__(self, key: Any, value: Any) -> None:
            super().__setitem__(_resolve_location(self.obj, key), value)
            is_pair = self.obj.ndim == 2 and isinstance(key, tuple) and len(key) == 2
            if is_pair and isinstance(key[0], slice) and key[0] == slice(None):
                _relabel_replaced_columns(self.obj, key[1], value)

    return ReadingsIndexer


def _create_indexer_property(name: str) -> Any:
    def create_indexer(table: Any) -> Any:
        indexer = getattr(pd.Series, name).fget(table)
        return _create_indexer_class(indexer.__class__)(name, table)

    return property(create_indexer)


@cache
def _create_grouping_class(base: Any) -> Any:
    class ReadingsGrouping(base):  # type: ignore[misc]
        def __getitem__(self, key: Any) -> Any:
            return _resolve_in_grouping(super().__getitem__(resolve_names(key, self.obj.columns)))

        def aggregate(self, func: Any = None, *arguments: Any, **options: Any) -> Any:
            if isinstance(func, dict):
                func = resolve_names(func, self.obj.columns)
            for name, pair in options.items():
                if func is None and isinstance(pair, tuple) and len(pair) == 2:
                    options[name] = resolve_names(pair[0], self.obj.columns), pair[1]
            return super().aggregate(func, *arguments, **options)

        agg = aggregate

    return ReadingsGrouping


def _resolve_in_grouping(grouping: Any) -> Any:
    if grouping.obj.ndim == 2 and type(grouping).__module__ != __name__:
        grouping.__class__ = _create_grouping_class(grouping.__class__)
    return grouping


class _NameResolver:
    """Resolves names among the columns of a frame, or in the index of one of its rows."""

    loc = _create_indexer_property("loc")
    at = _create_indexer_property("at")

    def __contains__(self: Any, key: Any) -> bool:
        labels = self.keys()
        return key in labels or (isinstance(key, str) and len(list_units(key, labels)) == 1)

    def __getitem__(self: Any, key: Any) -> Any:
        return super().__getitem__(resolve_names(key, self.keys()))  # type: ignore[misc]

    def __getattr__(self: Any, name: str) -> Any:
        if not name.startswith("_") and name in self:
            return self[name]
        return super().__getattr__(name)  # type: ignore[misc]


class ReadingsSeries(_NameResolver, pd.Series):  # type: ignore[misc,type-arg,unused-ignore]
    """A column or a row of a :class:`ReadingsFrame`."""

    _constructor = property(lambda _: ReadingsSeries)
    _constructor_expanddim = property(lambda _: ReadingsFrame)

    def __setitem__(self, key: Any, value: Any) -> None:
        super().__setitem__(resolve_names(key, self.index), value)


class ReadingsFrame(_NameResolver, pd.DataFrame):  # type: ignore[misc,unused-ignore]
    """A ``DataFrame`` in which ``frame["t"]`` is ``frame["t[degC]"]``, if ``t`` has one unit."""

    _constructor = property(lambda _: ReadingsFrame)
    _constructor_sliced = property(lambda _: ReadingsSeries)

    def __setitem__(self, key: Any, value: Any) -> None:
        super().__setitem__(resolve_names(key, self.columns), value)
        _relabel_replaced_columns(self, key, value)

    def __setattr__(self, name: str, value: Any) -> None:
        if not name.startswith("_") and not hasattr(type(self), name) and name in self:
            self[name] = value
        else:
            super().__setattr__(name, value)

    def _get_cleaned_column_resolvers(self) -> Any:
        """Returns the variables of ``query`` and ``eval``."""
        variables = super()._get_cleaned_column_resolvers()  # type: ignore[misc]
        return {name: self[name] for name in map_unique_names(self.columns)} | variables

    def describe(self, *arguments: Any, **options: Any) -> Any:  # type: ignore[misc]
        return ReadingsFrame(super().describe(*arguments, **options)).__finalize__(self)

    def itertuples(self, *arguments: Any, **options: Any) -> Any:
        names = {label: name for name, label in map_unique_names(self.columns).items()}
        return pd.DataFrame(self).rename(columns=names).itertuples(*arguments, **options)


def _list_labels(table: Any) -> list[Hashable]:
    if isinstance(table, pd.DataFrame):
        return list(table.columns)
    return [table.name] if isinstance(table, pd.Series) else []


def _relabel_replaced_columns(frame: Any, key: Any, value: Any) -> None:
    """Gives the columns that ``key`` selects by name the unit of ``value``, or a derived one."""
    if not isinstance(key, str | list) or frame.columns.nlevels > 1:
        return
    names = [key] if isinstance(key, str) else key
    value_labels = map_unique_names(label for label in _list_labels(value) if split_label(label)[1])
    pairs = zip(names, resolve_names(names, frame.columns), strict=True)
    renamed = {old: value_labels.get(name, derive_label(old)) for name, old in pairs if name != old}
    if any(old != new for old, new in renamed.items()):
        frame.columns = pd.Index([renamed.get(label, label) for label in frame.columns])
        frame.attrs["units"] = collect_units(frame.columns)


def _check_series_units(operands: Iterable[object]) -> None:
    """Raises if two series of one field have different units. Masks and conversions have none."""
    units = defaultdict(set)
    for operand in operands:
        if isinstance(operand, pd.Series) and not pd.api.types.is_bool_dtype(operand.dtype):
            name, unit = split_label(operand.name)
            if unit or "units" in operand.attrs:
                units[name].add(unit)
    for name, field_units in units.items():
        require_one_unit(name, field_units)


def _wrap_finalizer(finalize: Method) -> Method:
    def merge_attributes(self: Any, other: Any, method: Any = None, **options: Any) -> Any:
        result = finalize(self, other, method, **options)
        if method in ("concat", "merge"):
            inputs = list(other.objs) if method == "concat" else [other.left, other.right]
            if result.ndim == 1:
                _check_series_units(inputs)
            else:
                result.attrs["units"] = collect_units(result.columns)
            losses = [loss for table in inputs for loss in table.attrs.get("closed_losses", [])]
            if losses:
                result.attrs["closed_losses"] = list({str(loss): loss for loss in losses}.values())
        return result

    return merge_attributes


def _wrap_combining_method(method: Method) -> Method:
    def check_units(*arguments: Any, **options: Any) -> Any:
        _check_series_units([*arguments, *options.values()])
        return method(*arguments, **options)

    return check_units


def _wrap_scaling_method(method: Method) -> Method:
    def remove_units(*arguments: Any, **options: Any) -> Any:
        result = method(*arguments, **options)
        getattr(result, "attrs", {}).pop("units", None)
        if isinstance(result, pd.Series):
            result.name = split_label(result.name)[0]
        elif isinstance(result, pd.DataFrame):
            result.columns = result.columns.map(derive_label)
        return result

    return remove_units


def _wrap_selecting_method(method_name: str, method: Method) -> Method:
    signature = inspect.signature(method)

    def resolve_arguments(frame: Any, *arguments: Any, **options: Any) -> Any:
        bound = signature.bind(frame, *arguments, **options)
        selects_columns = bound.arguments.get("axis") in (1, "columns")
        for name in _COLUMN_PARAMETERS[method_name].split():
            value = bound.arguments.get(name)
            # These parameters can also name rows, a function or a type.
            is_ambiguous = name in ("labels", "mapper") or method_name == "xs"
            if value is None or (is_ambiguous and not selects_columns):
                continue
            if isinstance(value, dict) or name not in ("func", "dtype", "to_replace"):
                bound.arguments[name] = resolve_names(value, frame.columns)
        return method(*bound.args, **bound.kwargs)

    return resolve_arguments


def _wrap_grouping_method(method: Method) -> Method:
    return lambda *arguments, **options: _resolve_in_grouping(method(*arguments, **options))


def _wrap_methods(table_class: Any, names: Iterable[str], wrap: Callable[[Method], Method]) -> None:
    for name in names:
        method = getattr(table_class, name)
        setattr(table_class, name, wraps(method)(wrap(method)))


for _table_class in (ReadingsSeries, ReadingsFrame):
    _wrap_methods(_table_class, ["__finalize__"], _wrap_finalizer)
    _wrap_methods(_table_class, _SCALING_METHOD_NAMES, _wrap_scaling_method)
_wrap_methods(ReadingsSeries, ["apply", "transform"], _wrap_scaling_method)
_wrap_methods(ReadingsSeries, _COMBINING_METHOD_NAMES, _wrap_combining_method)
for _name in _COLUMN_PARAMETERS:
    _wrap_methods(ReadingsFrame, [_name], partial(_wrap_selecting_method, _name))
_wrap_methods(ReadingsFrame, _GROUPING_METHOD_NAMES, _wrap_grouping_method)
