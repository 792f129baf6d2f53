# Expected failure: bug 12118
"""A Tryton invoice has three monthly instalments of 1,000. The customer's run for the first due date pays 3,000.
The control has three invoices."""

import argparse
from decimal import Decimal

import driver
from payrun_support import Firms, connect_tryton, report_result, run_tryton, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with (
        Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms,
        run_tryton(firms, firms.nodes[0]) as (url, books),
    ):
        mill, bakery = firms.nodes
        party, address = books.get_party("Bakery")
        for day_counts in [[0], [30], [60]] if options.control else [[0, 30, 60]]:
            parts = [{"type": "fixed", "amount": Decimal(1000), "currency": books.currency}] * (len(day_counts) - 1) + [
                {"type": "remainder"}
            ]
            parts = [
                part | {"sequence": days, "relativedeltas": [["create", [{"days": days}]]]}
                for part, days in zip(parts, day_counts, strict=False)
            ]
            (term,) = books.call_model(
                "account.invoice.payment_term.create", [{"name": str(day_counts), "lines": [["create", parts]]}]
            )
            line = {
                "account": books.accounts["revenue"],
                "quantity": len(parts),
                "unit_price": Decimal(1000),
                "currency": books.currency,
            }
            values = {
                "type": "out",
                "party": party,
                "invoice_address": address,
                "currency": books.currency,
                "journal": books.journals["revenue"],
                "account": books.accounts["receivable"],
                "invoice_date": firms.get_day(),
                "payment_term": term,
                "lines": [["create", [line]]],
            }
            books.call_model("account.invoice.post", books.call_model("account.invoice.create", [values]))
        connect_tryton(firms, mill, url)
        firms.wait_until_idle()
        assert firms.get_balance(0, 1) == 3000, "the connector has not imported 3000.00"
        transfers, _ = firms.make_payment_run(bakery)
        return report_result("transferred on the first due date", 1000, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
