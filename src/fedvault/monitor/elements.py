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
    """On a narrow screen each row becomes a list, whose labels are the cells' `data-label` attributes."""
    header_row = create_element("tr", *(create_element("th", header, scope="col") for header in headers))
    body_rows = (
        create_element(
            "tr",
            *(
                create_element("td", cell, data_label=header)
                for header, cell in zip(headers, row, strict=True)
            ),
        )
        for row in rows
    )
    return create_element("table", create_element("thead", header_row), create_element("tbody", *body_rows))


def create_section(identifier: str, title: str, *children: Content) -> Element:
    return create_element("section", create_element("h2", title), *children, id=identifier)


def create_note(*children: Content) -> Element:
    return create_element("p", *children, css="note")


def create_badge(text: str, css: str | None = None) -> Element:
    return create_element("span", text, css=f"badge {css or text}")


def create_fingerprint(fingerprint: str) -> Element:
    return create_element("code", fingerprint, css="fingerprint")


def create_user_text(text: str) -> Element:
    """Isolate a member's text, so that its directional controls cannot reorder the text around it."""
    return create_element("bdi", text)


def format_commands(text: str) -> list[Content]:
    """Turn each part of `text` between backticks into code."""
    return [create_element("code", part) if index % 2 else part for index, part in enumerate(text.split("`"))]


def create_list(items: Sequence[Element], visible_count: int, css: str) -> Element:
    """Return the `li` elements as a list, in which those past `visible_count` are folded."""
    visible, folded = items[:visible_count], items[visible_count:]
    summary = create_element("summary", f"{len(folded)} more")
    details = create_element("details", summary, create_element("ul", *folded, css=css)) if folded else None
    return create_element("div", create_element("ul", *visible, css=css), details)


def serialize_document(root: Element) -> str:
    return "<!doctype html>\n" + tostring(root, encoding="unicode", method="html")
