import pytest

import dorado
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
