// The options that say how to read a table.

import { formatKeyword } from "../../format.js";

/** @import { Field } from "../../components/fields.js" */

const COLUMN_PREFIX = "column:";

/**
 * @param {string[]} columnNames The meanings that get their own field. The field "Columns" takes any other.
 * @returns {Field[]}
 */
export function listTableFields(columnNames) {
  const automatic = { "": "As the file proves" };
  /** @type {Field[]} */
  const fields = [
    {
      name: "date_order",
      choices: { ...automatic, day_first: "Day first, 31/01/2027", month_first: "Month first, 01/31/2027" },
    },
    { name: "decimal_separator", choices: { ...automatic, point: "Point, 1,240.50", comma: "Comma, 1.240,50" } },
    { name: "encoding", hint: "Empty means UTF-8." },
    ...columnNames.map((name) => ({ name: COLUMN_PREFIX + name, label: `${formatKeyword(name)} column` })),
    { name: "columns", hint: "Any others, such as tax=VAT,ignore=Notes" },
  ];
  return fields.map((field) => ({ ...field, isOptional: true }));
}

/**
 * Returns `values` with all column fields joined in the API's one parameter.
 * @param {import("../../api.js").Query} values
 */
export function buildTableQuery({ columns, chosen_columns, ...values }) {
  const { mappings = [], others = [] } = Object.groupBy(Object.entries(values), ([name]) =>
    name.startsWith(COLUMN_PREFIX) ? "mappings" : "others",
  );
  // Column names are compared by their letters and digits, so commas and quotes in them can be dropped.
  const pairs = mappings.map((pair) => pair.join("=").slice(COLUMN_PREFIX.length).replaceAll(",", ""));
  return {
    ...Object.fromEntries(others),
    columns: [...pairs, columns, chosen_columns].filter(Boolean).join(",").replaceAll('"', ""),
  };
}
