"""The load of TestFaults in clients_test.go, which describes it. Usage: buyers.py threads|asyncio"""

import asyncio
import itertools
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from puckett import AsyncClient, AsyncTransaction, Client, Operation, Row, Transaction, add, put, put_counter

BUYER_COUNT = 32
TIMEOUT = 2
order_numbers = itertools.count()
is_stopped = threading.Event()


def build_purchase(order_number: int) -> list[Operation]:
    return [add(f"wallet/{order_number % 10}", -3), add(f"charge/order-{order_number}", 3, create=True)]


def build_ticket(order_number: int, serial: Row) -> list[Operation]:
    ticket = put(f"ticket/order-{order_number}", "")
    return [*build_purchase(order_number), put_counter("serial", serial.get_counter() + 1), ticket]


def report_status(order_number: int, status: str) -> None:
    os.write(sys.stdout.fileno(), f"order-{order_number} {status}\n".encode())


def buy_in_thread(client: Client, is_interactive: bool) -> None:
    def take_ticket(transaction: Transaction) -> list[Operation]:
        return build_ticket(order_number, *transaction.read(["serial"]))

    while not is_stopped.is_set():
        order_number = next(order_numbers)
        order_id = f"order-{order_number}"
        outcome = (
            client.transact(order_id, take_ticket)
            if is_interactive
            else client.commit(order_id, build_purchase(order_number))
        )
        report_status(order_number, outcome.status)
        if outcome.status == "unknown":
            report_status(order_number, client.resolve_outcome(order_id).status)


async def buy_in_task(client: AsyncClient, is_interactive: bool) -> None:
    async def take_ticket(transaction: AsyncTransaction) -> list[Operation]:
        return build_ticket(order_number, *await transaction.read(["serial"]))

    while not is_stopped.is_set():
        order_number = next(order_numbers)
        order_id = f"order-{order_number}"
        outcome = await (
            client.transact(order_id, take_ticket)
            if is_interactive
            else client.commit(order_id, build_purchase(order_number))
        )
        report_status(order_number, outcome.status)
        if outcome.status == "unknown":
            report_status(order_number, (await client.resolve_outcome(order_id)).status)


def run_threads() -> None:
    with (
        Client.connect(os.environ["PUCKETT_URL"], ca_file=os.environ["PUCKETT_CA_FILE"], timeout=TIMEOUT) as client,
        ThreadPoolExecutor(BUYER_COUNT) as executor,
    ):
        list(executor.map(lambda index: buy_in_thread(client, index < 4), range(BUYER_COUNT)))


async def run_tasks() -> None:
    async with await AsyncClient.connect(
        os.environ["PUCKETT_URL"], ca_file=os.environ["PUCKETT_CA_FILE"], timeout=TIMEOUT
    ) as client:
        await asyncio.gather(*(buy_in_task(client, index < 4) for index in range(BUYER_COUNT)))


def stop_at_end_of_input() -> None:
    os.read(sys.stdin.fileno(), 1)
    is_stopped.set()


if __name__ == "__main__":
    threading.Thread(target=stop_at_end_of_input, daemon=True).start()
    if sys.argv[1] == "threads":
        run_threads()
    else:
        asyncio.run(run_tasks())
