# Checking the Python API's arguments

## Problem

`get_update(1, None)` raised AttributeError, and `timeout="5"` a TypeError, from deep inside the client. `skip_checks="false"`
was worse: a true value, so the client signed what it should have refused.

## Options

| Option | Verdict |
| --- | --- |
| A check in each method | Three existed, and most parameters had none |
| A run-time type checker from PyPI | Not tried: one more dependency in every command's start-up, and numpy's integers are not `int` |
| `msgspec.convert` alone | Knows no paths, callables or numpy scalars |
| **One decorator that reads the annotations** | Chosen. `isinstance` for classes, `__index__` for integers, and msgspec for their bounds. |

The error is `InvalidInputError`, which callers already handle for a bad argument. A missing or unknown argument stays Python's
TypeError. The test enumerates the parameters of `Client`'s methods, so a new method without the decorator fails it.
