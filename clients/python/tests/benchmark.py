"""Measures the purchases a second of one process. Usage: benchmark.py threads|asyncio URL CONCURRENCY SECONDS"""

import asyncio
import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from puckett import AsyncClient, Client, Operation, add, put

mode, url, concurrency, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3]), float(sys.argv[4])
run_id = uuid.uuid4().hex[:8]
latencies: list[float] = []


def build_purchase(buyer: int) -> tuple[str, list[Operation]]:
    order_id = f"{run_id}-{buyer}-{len(latencies)}"
    return order_id, [
        add(f"sold/{random.getrandbits(10)}", 1, create=True),
        add(f"spent/{random.getrandbits(17)}", 3000, create=True),
        put(f"order/{{{order_id}}}", "1 seat, second class"),
    ]


def buy_in_thread(client: Client, buyer: int) -> None:
    while (start := time.monotonic()) < deadline:
        outcome = client.commit(*build_purchase(buyer))
        assert outcome.status == "committed", outcome
        latencies.append(time.monotonic() - start)


async def buy_in_task(client: AsyncClient, buyer: int) -> None:
    while (start := time.monotonic()) < deadline:
        outcome = await client.commit(*build_purchase(buyer))
        assert outcome.status == "committed", outcome
        latencies.append(time.monotonic() - start)


async def run_tasks() -> None:
    async with await AsyncClient.connect(url) as client:
        await asyncio.gather(*(buy_in_task(client, buyer) for buyer in range(concurrency)))


start_time, start_cpu_time = time.monotonic(), time.process_time()
deadline = start_time + seconds
if mode == "threads":
    with Client.connect(url) as blocking_client, ThreadPoolExecutor(concurrency) as executor:
        list(executor.map(lambda buyer: buy_in_thread(blocking_client, buyer), range(concurrency)))
else:
    asyncio.run(run_tasks())
count = len(latencies)
rate, cpu_time = count / (time.monotonic() - start_time), (time.process_time() - start_cpu_time) / count
p99 = sorted(latencies)[count * 99 // 100]
print(f"{rate:.0f} commits/s, p99 {p99 * 1e3:.1f} ms, {cpu_time * 1e6:.1f} us of CPU each")
