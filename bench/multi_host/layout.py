"""Assigns the nodes of a booking night to hosts, sizes their budgets, and formats the cluster file."""

import json
from dataclasses import dataclass, field
from pathlib import Path

BASE_PORT = 15000
PORTS_PER_NODE = 3
LOG_NODE_COUNT = 3
# 22.5% of a row's 117 stored bytes, in 2 copies.
PAGE_CACHE_BYTES_PER_ROW = 52
# A tenth of the table.
WORKER_CACHE_BYTES_PER_ROW = 11


@dataclass
class Shape:
    """The size of a cluster. Each field is an option of `night.py plan`."""

    table_rows: int = 600_000_000
    page_servers: int = 10
    page_server_cores: int = 2
    worker_hosts: int = 4
    worker_cores: int = 4
    loaders_per_core: int = 1
    scan_workers_per_host: int = 1
    primary_cores: int = 8
    client_cores: int = 4
    log_node_cores: int = 2
    standby_cores: int = 2
    memory_bytes_per_core: int = 4 << 30


@dataclass
class Node:
    name: str
    role: str
    settings: dict[str, int] = field(default_factory=dict)


@dataclass
class Host:
    group: str
    core_count: int
    nodes: list[Node]


def create_worker_host(shape: Shape, index: int) -> Host:
    """Loaders and scan workers each get 3/8 of the host's memory, and the scan workers' caches at most 1/8."""
    memory_bytes = shape.worker_cores * shape.memory_bytes_per_core
    loader_count, scan_worker_count = shape.worker_cores * shape.loaders_per_core, shape.scan_workers_per_host
    cache_bytes = min(memory_bytes // 8, WORKER_CACHE_BYTES_PER_ROW * shape.table_rows // shape.worker_hosts)
    loader_settings = {"thread_count": 1, "memory_bytes": memory_bytes * 3 // 8 // loader_count}
    scan_settings = {
        "thread_count": shape.worker_cores // scan_worker_count,
        "memory_bytes": memory_bytes * 3 // 8 // scan_worker_count,
        "chunk_cache_bytes": cache_bytes // scan_worker_count,
    }
    loaders = [Node(f"loader-{index * loader_count + i + 1}", "loader", loader_settings) for i in range(loader_count)]
    scan_workers = [
        Node(f"scan-{index * scan_worker_count + i + 1}", "scan_worker", scan_settings)
        for i in range(scan_worker_count)
    ]
    return Host("worker", shape.worker_cores, loaders + scan_workers)


def create_page_server_host(shape: Shape, index: int) -> Host:
    memory_bytes = shape.page_server_cores * shape.memory_bytes_per_core
    settings = {
        "thread_count": shape.page_server_cores,
        "memory_bytes": memory_bytes // 4,
        "cache_bytes": min(memory_bytes // 2, PAGE_CACHE_BYTES_PER_ROW * shape.table_rows // shape.page_servers),
    }
    return Host("page", shape.page_server_cores, [Node(f"page-{index + 1}", "page_server", settings)])


def format_primary_settings(shape: Shape, core_count: int) -> dict[str, int]:
    memory_bytes = core_count * shape.memory_bytes_per_core
    return {
        "thread_count": max(1, core_count * 3 // 4),
        "cache_bytes": memory_bytes * 3 // 8,
        "memory_bytes": memory_bytes // 4,
    }


def list_hosts(shape: Shape) -> list[Host]:
    """The first host runs the benchmark, and no node."""
    standby = Node("standby-1", "standby", format_primary_settings(shape, shape.standby_cores))
    primary = Node("primary", "primary", format_primary_settings(shape, shape.primary_cores))
    return [
        Host("client", shape.client_cores, []),
        Host("primary", shape.primary_cores, [primary]),
        Host("standby", shape.standby_cores, [standby, Node("controller", "controller"), Node("gateway", "gateway")]),
        *(Host("log", shape.log_node_cores, [Node(f"log-{i + 1}", "log_node")]) for i in range(LOG_NODE_COUNT)),
        *(create_page_server_host(shape, index) for index in range(shape.page_servers)),
        *(create_worker_host(shape, index) for index in range(shape.worker_hosts)),
    ]


def format_cluster_file(hosts: dict[str, Host], data_directory: Path, overrides: dict[str, int]) -> str:
    """hosts is by address. overrides has settings by NAME or ROLE.NAME. Each host gets a subdirectory for its data."""
    lines = []
    for address, host in hosts.items():
        for index, node in enumerate(host.nodes):
            settings = node.settings | {
                name.rpartition(".")[2]: value
                for name, value in overrides.items()
                if name.rpartition(".")[0] in ("", node.role)
            }
            values = {
                "name": node.name,
                "role": node.role,
                "host": address,
                "port": BASE_PORT + PORTS_PER_NODE * index,
                "data_directory": str(data_directory / address / node.name),
            }
            if node.role == "loader":
                values["import_directories"] = [str(data_directory / address / "import")]
            lines += ["[[node]]", *(f"{key} = {json.dumps(value)}" for key, value in values.items())]
            lines += [f"settings = {{ {', '.join(f'{name} = {value}' for name, value in settings.items())} }}", ""]
    return "\n".join(lines)
