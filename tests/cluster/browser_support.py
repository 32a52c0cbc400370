"""Reading the status page in Chromium."""

import shutil
from contextlib import contextmanager

from tests.cluster.harness import TIMEOUT


@contextmanager
def open_page():
    """Fails the test after a dialog, a script error, a breach of the content policy or a foreign request.

    Playwright occupies this thread's event loop, so a test opens the page after its cluster has started.
    """
    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        page, problems = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page(), []
        page.set_default_timeout(1000 * TIMEOUT)
        page.on("request", lambda item: item.url.startswith("http://127.0.0.1:") or problems.append(item.url))
        page.on("dialog", lambda dialog: problems.append(dialog.message))
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda message: "Failed to load" in message.text or problems.append(message.text))
        yield page
    assert problems == []


def wait_for_text(page, selector, text):
    """`text` is a string or a pattern. Return the element's whole text."""
    return page.locator(selector).filter(has_text=text).first.inner_text()


def read_rows(page, section):
    rows = page.locator(f"#{section} tbody tr")
    return rows.evaluate_all("rows => rows.map(row => [...row.cells].map(cell => cell.textContent))")
