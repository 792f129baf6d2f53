"""With the source typed, two credit notes of 200 and 100 have lowered three invoices by 100 each, and a fourth invoice of 300 is paid. Their sum is booked
on that one. The attested day asks to record the three reductions again, which leaves the debt 300 too low. In the control the paid invoice has 350."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        paid_amount = 350 if options.control else 300
        rows = [(bakery, "INV-9", -33, 60, 7000, 7000, "Invoice")]
        mill.import_invoices(rows, "Type", posted_day=-31)
        invoices = [("INV-1", 300, 200), ("INV-2", 100, 0), ("INV-3", paid_amount, 0), ("INV-4", 500, 400)]
        rows += [(bakery, number, -5, 60, total, open_amount, "Invoice") for number, total, open_amount in invoices]
        rows += [(bakery, number, -3, -3, total, 0, "Credit Note") for number, total in [("CN-1", 200), ("CN-2", 100)]]
        mill.import_invoices(rows, "Type")
        mill.post_document(
            bakery, "payment", "PAY-1", paid_amount, invoices=["INV-3"], value_date=circle.format_date(-2)
        )
        circle.advance_to_day(2)
        mill.post_day(1)
        for transfer in mill.list_transfers():
            print("recording:", transfer["amount"], transfer["message"])
            mill.resolve_transfer(transfer, "record")
        return compare_results(("balance", "7600.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
