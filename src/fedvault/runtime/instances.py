"""Finds objects of the training script that no argument or event refers to."""

import gc
from collections.abc import Callable
from typing import Any


def find_instances(base: type, is_selected: Callable[[type], bool] = lambda _: True) -> list[Any]:
    """Return the instances of each selected subclass of `base`, which must be defined in Python.

    gc.get_objects would also return a tuple that another thread is filling, which then fails to resize it.
    """
    # A class with a metaclass need not be hashable.
    classes, seen_ids = [base], {id(base)}
    for owner in classes:
        children: list[type] = type.__subclasses__(owner)
        subclasses = {id(item): item for item in children if id(item) not in seen_ids}
        classes += subclasses.values()
        seen_ids.update(subclasses)
    selected = {id(owner): owner for owner in classes if is_selected(owner)}
    # gc.get_referrers omits frozen objects. A second gc.freeze would also keep newer cycles from being freed.
    gc.unfreeze()
    return [item for item in gc.get_referrers(*selected.values()) if id(type(item)) in selected]
