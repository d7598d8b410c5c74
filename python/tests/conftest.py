import pytest

import dorado
from browser import start_browser
from local_cluster import LONG_TIMEOUT_SECONDS, start_cluster


@pytest.fixture(scope="session")
def dorado_home(tmp_path_factory):
    return tmp_path_factory.mktemp("home")


@pytest.fixture(scope="session")
def cluster(dorado_home):
    """The default cluster of `dorado_home`. Tests use their own keys, and kill no peer."""
    with start_cluster(dorado_home / "cluster", 14, "--range-size", "1MB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with dorado.connect(cluster=cluster.directory, timeout=LONG_TIMEOUT_SECONDS) as client:
        yield client


@pytest.fixture
def private_cluster(tmp_path):
    """A cluster whose peers the test may kill. All 14 hold every range, so none is replaced."""
    with start_cluster(tmp_path / "cluster", 14) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def browser():
    with start_browser() as browser:
        yield browser


@pytest.fixture
def page(browser):
    """A page that must have no script error and no violation of its security policy."""
    page, errors = browser.new_page(has_touch=True), []
    page.set_default_timeout(LONG_TIMEOUT_SECONDS * 1000)
    page.on("pageerror", errors.append)
    page.on(
        "console", lambda message: "Security Policy" in message.text and errors.append(message.text)
    )
    yield page
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert errors == []
