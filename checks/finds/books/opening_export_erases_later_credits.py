"""A firm with the source bank resets its balances by a complete export as of an earlier day, and continues with the bank on the next day.
The export erases a later payment, and the bank import skips it as booked, so a prepaid invoice is set off. The control first imports that payment after the change."""

import driver
from books_support import Circle, compare_results, pass_on_refusal
from driver import format_amount, parse_amount


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bank_rows = [(-15, "Bakery", "INV-101", 300), (-4, "Bakery", "Advance", 500)]
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, "INV-101", -18, 30, 300, 300)])
        mill.import_bank_rows(bank_rows[:1] if options.control else bank_rows, -20, -10 if options.control else -1)
        with pass_on_refusal():
            mill.set_source("books")
            mill.import_complete_export([], -10)
            print("bank continues on", mill.set_source("bank")["from"])
        report = mill.import_bank_rows(bank_rows[1:], -9, -1)
        print("bank rows:", [(item["amount"], item["state"], item.get("message")) for item in report["items"]])
        mill.import_invoices([(bakery, "INV-102", 0, 30, 500, 500)])
        circle.advance_to_day(4)
        mill.import_bank_rows([(1, "Landlord", "Rent", -50)], 0, 3)
        listed_amount = sum(parse_amount(transfer["amount"]) for transfer in mill.list_transfers("all"))
        return compare_results(
            (
                "balance less listed transfers",
                "0.00",
                format_amount(parse_amount(mill.get_balance(bakery)) - listed_amount),
            ),
            ("set-offs of the prepaid invoice", "0.00", bakery.offer_opposite_invoice(mill, 500)),
        )


driver.run_main(run_scenario, control=0)
