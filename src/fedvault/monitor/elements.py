"""HTML as a tree. Strings only ever become text or attribute values, which the serializer escapes."""

from collections.abc import Iterable, Sequence
from typing import TypeAlias
from xml.etree.ElementTree import Element, tostring

Content: TypeAlias = Element | str | int | None


def create_element(tag: str, *children: Content, css: str | None = None, **attributes: str) -> Element:
    """`css` is the class attribute. An underscore in an attribute's name stands for a hyphen."""
    element = Element(tag, {name.replace("_", "-"): value for name, value in attributes.items()})
    if css:
        element.set("class", css)
    for child in children:
        if isinstance(child, Element):
            element.append(child)
        elif child is not None and len(element):
            element[-1].tail = f"{element[-1].tail or ''}{child}"
        elif child is not None:
            element.text = f"{element.text or ''}{child}"
    return element


def create_table(headers: Sequence[str], rows: Iterable[Sequence[Content]]) -> Element:
    header_row = create_element("tr", *(create_element("th", header, scope="col") for header in headers))
    body_rows = (create_element("tr", *(create_element("td", cell) for cell in row)) for row in rows)
    table = create_element("table", create_element("thead", header_row), create_element("tbody", *body_rows))
    return create_element("div", table, css="scroll")


def serialize_document(root: Element) -> str:
    return "<!doctype html>\n" + tostring(root, encoding="unicode", method="html")
