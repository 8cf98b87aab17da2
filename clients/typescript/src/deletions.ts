// Tells a client's producers of the client's own deletions, as each returns.
//
// A record that is given after that is for a later stream. Of anybody else's deletion, a producer cannot
// tell whether it came before a record or after it.

export type DeletedNames = { stream: string } | { prefix: string };

export class OwnDeletions {
  readonly listeners = new Set<{ noteDeletion(deleted: DeletedNames): void }>();

  tell(deleted: DeletedNames): void {
    for (const listener of this.listeners) listener.noteDeletion(deleted);
  }
}
