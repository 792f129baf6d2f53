# The service layer and structured errors

## Problem
Handlers passed closures to the engine for terms, keys, write-offs, the outbox, clearing and recovery, so a second interface would have
repeated those rules. The page matched ten phrases and all option names of the node's messages by regular expression.

## Commands
| Option | Result |
|---|---|
| One enum of commands with a dispatcher | Rejected. Each command has its own result type, so it needs a second enum and two matches |
| One method of `Service` for each command, with a request type | Chosen. The engine, the settings and the endpoint are private fields, so the compiler keeps handlers from them |
| A parameter for the author in every command | Rejected for a task-local value, which the one function that submits documents reads |

The lists of the books stay closures over a read-only snapshot, because a method for each would only repeat its arguments.

The guess that the move would shrink the code was wrong. These are the changes in lines of Rust, tests included:

| Change | Lines |
|---|---|
| One error type for the data directory | -17 |
| Rules into the service, types into the client | +219: each command has a signature and a doc comment beside its route |
| Invitations only introduce | -607 |
| Error parameters, questions and their tests | +280 |
| No import cycles in `peer` | +61 |
| Schemas of amounts, identifiers and dates declared once | -191. The OpenAPI document is byte for byte the same |

## Errors
| Option | Result |
|---|---|
| A typed message everywhere, with references to options | Rejected. The advice of parsers and planners is a string in rows, warnings and stored transfers |
| The node finds the options in its own text | Rejected. It is the same pattern in another place |
| Parameters for errors that have a type, and neutral wording for the rest | Chosen. The page has a text for nine codes. Other advice says "set the option date-order to day-first", which fits every interface |

The neutral wording costs a user of the command line the two dashes.

## Questions
A mistyped date must not refuse an invoice of a program that has no user, and existing clients expect no new refusal. So only a request
with `ask=true` is questioned. For a key, waiting for the connection after the approval was rejected: the trustline is offline by then,
and a dial can take a minute. The node compares the key with the one that the partner's node has shown, and never reveals that.
