"""The named fields of a table's values, as NumPy records."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import Any

from ._arrays import numpy
from ._errors import Invalid
from ._numbers import integer_or_none

#: A name, a type, a rule and a number of elements. The type and the rule are
#: places in the lists below.
NativeField = tuple[str, int, int, int]

_TYPES = ("u1", "u2", "u4", "u8", "i1", "i2", "i4", "i8", "f4", "f8")
_RULES = ("add", "min", "max", "or", "first", "last")


def native_fields(fields: Iterable[tuple[str, Any, str]]) -> list[NativeField]:
    known = [numpy().dtype(name) for name in _TYPES]
    result = []
    for field in fields:
        if not (isinstance(field, (tuple, list)) and len(field) == 3
                and isinstance(field[0], str)):
            raise Invalid(f"a field is (name, dtype, rule), unlike {field!r}")
        name, given, rule = field
        try:
            dtype = numpy().dtype(given)
            kind = known.index(dtype.base)
            (count,) = dtype.shape or (1,)
        except (TypeError, ValueError):
            raise Invalid(f'the field "{name}" cannot have the dtype {given!r}'
                          f": give one of {', '.join(_TYPES)}, or a row of "
                          "them such as 4u2") from None
        if rule not in _RULES:
            raise Invalid(f'the field "{name}" cannot have the rule {rule!r}: '
                          f"give one of {', '.join(_RULES)}")
        result.append((name, kind, _RULES.index(rule), count))
    return result


def described(fields: Iterable[NativeField]) -> list[tuple[str, str, str]]:
    """As HashTable.create() takes them."""
    return [(name, f"{count if count > 1 else ''}{_TYPES[kind]}", _RULES[rule])
            for name, kind, rule, count in fields]


def dtype_of(fields: Iterable[NativeField]) -> Any:
    each = [(name, kind) for name, kind, _ in described(fields)]
    if len(dict(each)) < len(each):
        raise Invalid(f"two fields have one name: {[name for name, _ in each]}")
    return numpy().dtype(each, align=True)


def _is_masked(given: Any) -> bool:
    if isinstance(given, (list, tuple)):
        return any(_is_masked(item) for item in given
                   if not isinstance(item, (int, float)))
    return bool(numpy().ma.is_masked(given))


def _fitted(given: Any, dtype: Any, name: str) -> Any:
    """NumPy itself would cut off what does not fit, and drop a mask."""
    if _is_masked(given):
        raise Invalid(f'the field "{name}" has masked elements: leave their '
                      "keys out, or give filled() of it")
    array = numpy().asarray(given)
    if dtype.kind != "f" and not hasattr(given, "dtype"):
        # NumPy would make floats of large integers beside small ones.
        array = numpy().asarray(given, object)
        is_sound = all(integer_or_none(item) is not None
                       for item in array.flat)
    else:
        is_sound = array.dtype.kind in ("biuf" if dtype.kind == "f" else "biu")
    if not is_sound:
        raise Invalid(f'the field "{name}" is {dtype}, and takes only '
                      f"{'numbers' if dtype.kind == 'f' else 'integers'}")
    if array.dtype == dtype or not array.size:
        return array
    if dtype.kind == "f":
        with numpy().errstate(over="ignore"):
            narrow = array.astype(dtype)
        if (numpy().isinf(narrow) != numpy().isinf(array)).any():
            raise Invalid(f'the field "{name}" is {dtype}, and cannot hold so '
                          "large a number")
    else:
        limits = numpy().iinfo(dtype)
        for extreme in (int(array.min()), int(array.max())):
            if not limits.min <= extreme <= limits.max:
                raise Invalid(
                    f'the field "{name}" is {dtype}, and cannot be {extreme}')
    return array


def records_of(values: Any, dtype: Any, count: int) -> tuple[Any, list[str]]:
    """Whole records, and the names of the fields that `values` has."""
    if isinstance(values, Mapping):
        names = list(values)
    else:
        names = list(getattr(getattr(values, "dtype", None), "names", ()) or ())
    if not names:
        raise Invalid("update() takes NumPy records, or a dict of arrays, "
                      "with at least one field")
    if not isinstance(values, Mapping) and values.dtype == dtype:
        return values, names
    records = numpy().zeros(count, dtype)
    for name in names:
        if name not in dtype.names:
            raise Invalid(f"the table has no field {name!r}: it has "
                          f"{', '.join(dtype.names)}")
        column = _fitted(values[name], dtype[name].base, name)
        if column.shape not in ((), records[name].shape):
            raise Invalid(f'the field "{name}" needs one number or the shape '
                          f"{records[name].shape}, not {column.shape}")
        records[name] = column
    return records, names
