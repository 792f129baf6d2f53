"""In Tryton, a credit note in USD cancels an invoice in USD. The connector refuses the invoice and counts the credit note, so the nodes show less than the books and a run underpays."""

import datetime
from decimal import Decimal

import driver
from payrun_support import Firms, connect_tryton, report_result, run_connector, run_tryton, sum_transfers


def run_scenario(options):
    with (
        Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms,
        run_tryton(firms, firms.nodes[0]) as (url, books),
    ):
        mill, bakery = firms.nodes
        day = firms.get_day()
        books.post_invoice("Bakery", Decimal(1000), day)
        connect_tryton(firms, mill, url)
        if not options.control:
            rates = [["create", [{"date": datetime.date(2020, 1, 1), "rate": Decimal(4)}]]]
            (books.currency,) = books.call_model(
                "currency.currency.create", [{"name": "USD", "code": "USD", "symbol": "$", "rates": rates}]
            )
        books.post_invoice("Bakery", Decimal(800), day)
        books.post_invoice("Bakery", Decimal(-800), day)
        status = run_connector(firms, mill)
        print(f"connector: error {status['error']}, warnings {status['warnings']}")
        transfers, _ = firms.make_payment_run(bakery, firms.get_day(14))
        return max(
            report_result(
                "balance on the nodes", books.sum_lines(["party.name", "=", "Bakery"]), firms.get_balance(0, 1)
            ),
            report_result("transferred for the invoice in EUR", 1000, sum_transfers(transfers)),
        )


driver.run_main(run_scenario, control=0)
