"""A block, a payment order and a customer's mandate in Tryton each keep an invoice out of set-offs.

--trigger none leaves all three out. It needs trytond with trytond-account-payment on PATH, and TRYTON_TEMPLATE.
"""

import argparse
from decimal import Decimal

import driver
from review_support import Pair, report_result, run_tryton


def run_scenario(options: argparse.Namespace) -> int:
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        with run_tryton(pair, "account_payment") as tryton:
            user_id = tryton.find_id("res.user", ["login", "=", "connector"])
            group_id = tryton.find_id("res.group", ["name", "=", "Payment"])
            tryton.call_model("res.user.write", [user_id], {"groups": [["add", [group_id]]]})
            currency_id = tryton.find_id("currency.currency", ["code", "=", "EUR"])
            journal = {"name": "Debits", "process_method": "manual", "currency": currency_id}
            (journal_id,) = tryton.call_model("account.payment.journal.create", [journal])
            invoice_ids = [tryton.post_invoice("Bakery", amount, pair.get_day(-2)) for amount in [100, 200, 400]]
            line_ids = [tryton.list_lines_to_pay(invoice_id)[0] for invoice_id in invoice_ids]
            tryton.post_move("Market", "receivable", -5, pair.get_day())
            pair.connect_tryton(tryton.url)
            debtor = {"party": tryton.get_party("Bakery"), "journal": journal_id}
            order = {**debtor, "kind": "receivable", "line": line_ids[1], "amount": Decimal(50), "date": pair.get_day()}
            has_failed = False
            for method, argument, expected_amount in [
                ("account.move.line.payment_block", line_ids[0], "600.00"),
                ("account.payment.create", order, "400.00"),
                ("party.party.reception_direct_debit.create", debtor, "0.00"),
            ]:
                if options.trigger == "none":
                    expected_amount = "700.00"
                else:
                    tryton.call_model(method, [argument])
                status = pair.run_connector()
                print(f"error {status['error']}, warnings {status['warnings']}")
                clearable_amount = pair.get_trustline(0, 1)["peer"]["clearable"]
                has_failed |= report_result(f"clearable debt after {method}", expected_amount, clearable_amount)
            return has_failed


driver.run_main(run_scenario, base_port=6000, trigger="all")
