from collections.abc import Iterator
from pathlib import Path

import pytest

from nodes import Network


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    network = Network(tmp_path)
    yield network
    for node in network.nodes:
        node.kill()
