"""With yearly numbers, exclude with the number that is printed on this year's invoice applies to last year's closed invoice. It answers saved,
and the open invoice is set off. The control has no invoice of the earlier year."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.call_api("PUT", f"/v1/trustlines/{bakery.get_trustline_id(mill)}/set-off", {"payment_run": True})
        if not options.control:
            mill.import_complete_export([(bakery, "17", -375, -345, 300, 300)], -370)
            mill.import_complete_export([], -340)
        mill.import_complete_export([(bakery, "17", -5, 30, 1000, 1000)], -1, yearly_numbers=True)
        print("open invoices:", mill.list_open_invoices(bakery))
        result = mill.node.run_command("exclude", "Bakery", "17")
        print("exclude:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if result.returncode:
            return 0
        return compare_results(("set-offs of the excluded invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
