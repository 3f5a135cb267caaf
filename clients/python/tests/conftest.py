"""Fixtures. clients_test.go starts the clusters, and passes their addresses in the environment."""

import os
import uuid
from collections.abc import Callable, Iterator

import pytest
from fake_node import FakeNode

import puckett


@pytest.fixture(scope="session")
def client() -> Iterator[puckett.Client]:
    with puckett.Client.connect(os.environ["PUCKETT_URL"]) as connected:
        yield connected


@pytest.fixture
def prefix() -> str:
    """Separates the keys and IDs of the tests."""
    return f"{uuid.uuid4()}/"


@pytest.fixture
def start_node() -> Iterator[Callable[[], FakeNode]]:
    nodes: list[FakeNode] = []

    def start_fake_node() -> FakeNode:
        nodes.append(FakeNode())
        return nodes[-1]

    yield start_fake_node
    for node in nodes:
        node.stop_server()
