"""With the source bank, a list without totals has INV-1 (1,000) at its open 800. The e-invoice of the credit note of 200 that has lowered it
is in the same import, and is booked again without a question. The control's list has the total."""

import driver
from imports_support import import_files, write_ubl
from payrun_support import Firms, report_result


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, day = firms.nodes[0], firms.get_day
        firms.run_command(mill, "source", "bank", "--from", day(-7))
        lines = [
            ("Customer,Invoice Number,Invoice Date,Amount Due", ",Total"),
            (f"Bakery,INV-1,{day(-6)},800.00", ",1000.00"),
        ]
        path = firms.write_file([line + total * options.control for line, total in lines])
        if import_files(firms, mill, path, write_ubl(firms, "CN-1", 200, -3, type_code=381, references=["INV-1"])):
            return 0
        return 0 if mill.list_items("/v1/transfers") else report_result("balance", 800, firms.get_balance(0, 1))


driver.run_main(run_scenario, control=0)
