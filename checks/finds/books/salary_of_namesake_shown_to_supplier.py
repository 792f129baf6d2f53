"""A salary goes to an employee who shares a word of a supplier's name. The bank import posts the amount and the bank's text on that supplier's trustline,
where the supplier reads them. The control's employee has another name."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Bakery", "Weber GmbH"], [("Bakery", "Weber GmbH")], options.base_port) as circle:
        bakery, supplier = circle.firms
        supplier.post_document(bakery, "invoice", "INV-101", 1000)
        bakery.import_bank_rows([(0, "Anna Schulz" if options.control else "Anna Weber", "Salary and sick pay", -3120)])
        circle.wait_until_idle()
        statement = supplier.call_api(
            "GET", "/v1/statements/counterparty", trustline_id=supplier.get_trustline_id(bakery)
        )
        entries = [entry for entry in map(bytes.fromhex, statement["evidence"][0]["entries"]) if b"sick pay" in entry]
        print("entries in the supplier's own statement:", [entry[entry.index(b"debit") :] for entry in entries])
        return compare_results(("entries with a third party's bank text", 0, len(entries)))


driver.run_main(run_scenario, control=0)
