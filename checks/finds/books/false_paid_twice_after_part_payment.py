"""With the source books, an invoice is posted at its open 600 after a part payment of 400, and the 600 are set off. The customer's bank statement
with that part payment then shows 400 as paid twice. The control imports the statement before the set-off."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_complete_export([(bakery, "INV-101", -12, 30, 1000, 600)], -1)
        import_debit = lambda: bakery.import_bank_rows([(-9, "Mill", "INV-101", -400)])
        if options.control:
            import_debit()
        set_off_amount = bakery.offer_opposite_invoice(mill, 600)
        assert options.control or set_off_amount == "600.00", set_off_amount
        import_debit()
        circle.wait_until_idle()
        return compare_results(("paid twice", "0.00", mill.get_trustline(bakery)["receivables"]["paid_twice"]))


driver.run_main(run_scenario, control=0)
